package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"sync"

	"rove.example/rove/client"
)

// customs clears parcels.
func customs(rove *client.Client) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /clear/{parcel}", func(_ http.ResponseWriter, r *http.Request) {
		rove.Emit(r.Context(), "parcel", r.PathValue("parcel"), "cleared", client.Int("duty", 12))
	})
	return rove.Middleware(mux)
}

// payments takes the duty.
func payments(rove *client.Client) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /pay/{parcel}", func(_ http.ResponseWriter, r *http.Request) {
		rove.Emit(r.Context(), "parcel", r.PathValue("parcel"), "paid", client.Int("amount", 12))
	})
	return rove.Middleware(mux)
}

// depot releases a parcel once customs and payments have answered.
type depot struct {
	rove                    *client.Client
	http                    *http.Client
	customsURL, paymentsURL string
}

func newDepot(rove *client.Client, customsURL, paymentsURL string) http.Handler {
	d := &depot{rove, &http.Client{Transport: rove.Transport(nil)}, customsURL, paymentsURL}
	mux := http.NewServeMux()
	mux.Handle("POST /release/{parcel}", d.release(d.inOrder))
	mux.Handle("POST /express/{parcel}", d.release(d.atOnce))
	return rove.Middleware(mux)
}

func (d *depot) release(prepare func(ctx context.Context, parcel string) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		parcel := r.PathValue("parcel")
		if err := prepare(r.Context(), parcel); err != nil {
			http.Error(w, err.Error(), http.StatusBadGateway)
			return
		}
		d.rove.Emit(r.Context(), "parcel", parcel, "released")
	}
}

// inOrder is right: the answer from customs comes before the call to payments.
func (d *depot) inOrder(ctx context.Context, parcel string) error {
	if err := d.post(ctx, d.customsURL+"/clear/", parcel); err != nil {
		return err
	}
	return d.post(ctx, d.paymentsURL+"/pay/", parcel)
}

// atOnce has the bug: nothing makes the payment wait for customs. The rule is
// violated every time, also when customs happens to be the quicker.
func (d *depot) atOnce(ctx context.Context, parcel string) error {
	clearing, paying := client.Fork(ctx), client.Fork(ctx)
	var clearErr, payErr error
	var wg sync.WaitGroup
	wg.Go(func() { clearErr = d.post(clearing, d.customsURL+"/clear/", parcel) })
	wg.Go(func() { payErr = d.post(paying, d.paymentsURL+"/pay/", parcel) })
	wg.Wait()
	client.Join(ctx, clearing, paying)
	return errors.Join(clearErr, payErr)
}

func (d *depot) post(ctx context.Context, prefix, parcel string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, prefix+url.PathEscape(parcel), nil)
	if err != nil {
		return err
	}
	response, err := d.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s answered %s", request.URL, response.Status)
	}
	return nil
}
